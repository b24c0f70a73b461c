# reservation-1: a login waits 10 s for a connection of a killed proxy

State: open

- **Found by:** a model. 24 visits reconnect in a loop while a proxy is killed. In two of three kills, one visit's next login waited 10 s, although the other proxy was healthy.
- **Cause, by reading:** a connection reserves its visit's token before its login, when it has no standby. The owners keep that for a third of `lease_grace_period` after the link's loss, also if the proxy has exited.
  Three kills on 8d213c5 showed no stall, which is too few to call it a regression.
- **Untried:** release the reservations of a proxy that the switches have declared dead.
- **Test:** none.
