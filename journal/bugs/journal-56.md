# journal-56: the suites switch shipped defaults off

State: open

The project had recorded this limit. 

`TestVisitsKeepTheirStateUnderFaultsWithShippedSettings` now runs returning and overlapping connections under five faults, with the shipped hold, `return_ttl` and takeover.
With the executable of 151484b, its workload reported a lost file. `test/faults` still lengthens the hold and has no visits, and the peak figures have none either.
