# failover-times-2: the loss of a slot changes file times

State: open

- **Found by:** a model, by reading, after [failover-times-1](failover-times-1.md).
- **Effect:** the replay that replaces a lost slot gives its files other times, by milliseconds.
- **Cause:** no delta has the times of a write in a slot. Refusing such a replay would close the session, since its slot cannot be waited for.
- **Untried:** let a slot report the times of its writes.
- **Test:** none.
