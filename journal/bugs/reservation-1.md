# reservation-1: a login waits 10 s for a connection of a killed proxy

State: fixed

- **Found by:** a model. 24 visits reconnect in a loop while a proxy is killed. In two of three kills, one visit's next login waited 10 s, although the other proxy was healthy.
- **Cause, by reading:** a connection reserves its visit's token before its login, when it has no standby. The owners keep that for a third of `lease_grace_period` after the link's loss, also if the proxy has exited.
  Three kills on 8d213c5 showed no stall, which is too few to call it a regression.
- **First part:** a visit that has a state gets no reservation, since its login needs a round trip anyway. That login now asks its owners in turn, which adds one round trip or two.
  Three kills stalled 9 logins before, and six kills stalled none after (one run each).
- **The rest:** a switch reports a lost proxy only after the takeovers of all standbys. The proxy that gets the report then has the owners end that one's memberships, about 1 s after a kill.
  A visit's writer is spared, since a login must wait for its successor.
- **Not built:** revoking a reservation 2.5 s after the link's loss. A reservation is used without a message, so an owner cannot tell it from the token of a session that awaits its takeover.
  Reporting each use would cost every login two requests.
- **Tests:** `TestLoginDoesNotWaitForTheHandshakeOfAKilledProxy`, `TestDismissalFreesTheTokenOfALostProxy`, `TestLoginsAroundTheKillOfAProxy`.
