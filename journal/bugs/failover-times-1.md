# failover-times-1: a pause of a full host changes file times

State: open

- **Found by:** a model. A session in a slot writes a file and reads its times with `stat` or `ls --full-time`. Its host is paused for 2.5 s, and the session reads them again.
- **Effect:** the times differ by 0.3 to 75 ms, and so by a second if that crosses one. Contents, PIDs and inode numbers stayed equal.
- **Cause, by reading:** the session [fails over](../unresponsive-hosts.md) after 300 ms. No delta has the times of a write in a slot, so the replay estimates them, and a `clock` field matches within 2 s.
  8d213c5 waits for a paused host, and its times stayed equal in the same check.
- **Untried:** let a slot report the times of its writes, or keep a live primary once a reply has shown a file's time below a minute.
- **Test:** none.
