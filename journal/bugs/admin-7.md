# admin-7: added decoys took sessions before their hosts ran them

State: fixed

- **Found by:** a model that tested the operator's tools on 5e986ed4.
- **How it showed:** after `config apply` added eight full decoys to running hosts, 12 of 12 handoffs found no slot, a new service answered nothing, and `health` passed.
- **Cause:** the agent reported each decoy of the inventory as available and idle, since its host answered. The pool prefers idle decoys, and tries four.
- **Fix:** a host lists its decoys and their protocols when its link connects. The agent reports no other decoy to the proxies, and its `/readyz` names a missing decoy or protocol.
- **Not changed:** a running decoy that lacks only an added protocol stays available, since its other protocols work. Sessions of the new one fail until the restart, while `health` says so.
- **Test:** `TestAddedDecoysGetNoSessionUntilTheirHostRunsThem`.
