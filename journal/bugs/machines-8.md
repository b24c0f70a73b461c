# machines-8: a dead external machine with a retained visit was not reset

State: fixed

- **Found by:** an independent tester (a model), as machines-8.
- **How it showed:** every connection of the visit was closed, and the machine stayed in service.
- **Cause:** a returning session never reported a closed port.
- **Fix:** it does unless another connection of the visit is open, which could restart the service.
- **Cost:** a visit that stops its service and leaves loses the machine 30 s after its next attempt.
- **Test:** `TestDeadMachineOfADepartedVisitIsReset`.
