# manual-3: after an upgrade, an earlier SSH persona prevented handoffs

State: fixed

Found by an independent tester (a model), as manual-3.

- **Symptom:** with a persona of 151484b, the replay diverged after `hostnamectl`, `ls -l /bin/` or a read of `boot_id`. The next unsupported command got fork errors.
- **Cause:** the fixes of [boot-id](boot-id.md) and [journal-50](journal-50.md) changed what the bundled machine shows: the boot ID, the metadata of its file, and the size of the script `/usr/bin/systemctl`. The persona had the earlier values.
- **Fix:** `profile.Parse` replaces those values in memory. It recognizes a bundled machine by the size of that script, so an external machine's persona is unchanged. The list of values comes from a comparison of personas that both builds learned on one host.
- **Cost:** none. The file is not rewritten. PostgreSQL personas are still learned again, as the upgrade steps say.
- **Rejected, by reading:** a new persona version, which would stop cheap hosts until each persona was learned again.
- **Not examined:** with `--real`, only the earlier build recorded an ordinary user's replies to `netstat -tuln` and `ss`.
- **Test:** `TestPersonaOfAnEarlierSlotImageMatchesTheSandbox`. It also fails if the script's size changes again.
