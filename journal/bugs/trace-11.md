# trace-11: a 2 s pause of an agent closed an idle connection

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** a second login during the pause continued from the archive on another host, and the first connection closed at its next command. Once [every idle session had an archive](../slot-archives.md#saving-idle-connections), more connections would have been exposed.
- **Cause:** a login left a host after a second of silence, although the slot had a connection.
- **Fix:** each member tells the owners in which slot it has a lease. While a member uses the visit's slot, a login leaves a silent host only after 5 s. Logins that wait together have no lease, and so do not wait for each other.
- **Cost:** if the host is really lost, a login beside an idle connection waits 5 s instead of 1 s. The first fix had [no such bound](rv-3.md).
- **Test:** `TestLoginWaitsForASilentSlotByWhatASwitchWouldLose`.
