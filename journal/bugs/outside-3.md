# outside-3: after five quick failures, systemd never started the agent again

State: fixed

- **Found by:** a model that ran the shipped units in a private systemd.
- **How it showed:** an agent whose deployment file was missing for 30 s stayed `inactive` afterwards.
- **Cause:** each restart also starts `decoysplice-namespace@`, which had the default limit of 5 starts in 10 s. `Restart=` does not follow a failed dependency.
- **Fix:** that unit has `StartLimitIntervalSec=0`, like all others.
- **Cost:** none.
- **Test:** `TestPackageHasWorkingExecutableAndRestrictedUnits` checks each shipped unit.
