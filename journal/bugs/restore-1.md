# restore-1: a slot without a cron job was not suspended

State: fixed

- **Found by:** an independent tester (a model), as restore-1.
- **How it showed:** after `crontab -r`, `chattr -ia /etc/crontab` or `rm /dev/tty`, a stop of the host lost the visit's files.
- **Cause:** any copy of cron's paths in the upper layer counted as a job, and a restore could not remove a device node.
- **Fix:** only an added or changed file is a job, and the real cron ends within a minute of the last one. A restore removes the nodes that the archive lacks.
- **Cost:** none. A renamed device node or a path of over 4,096 bytes still prevents a suspension, as part of journal-1.
- **Test:** `TestRestoredShellHasItsFiles`.
