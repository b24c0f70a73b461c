# outside-9: an interface with ten addresses was refused with an obscure error

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** `numerical result out of range`, and containment was never confirmed.
- **Cause:** the addresses are saved in the interface's alias, which has 255 bytes.
- **Fix:** the error and the manual name the limit. It stays, since the alias is what survives a crash during the move.
- **Test:** `TestInterfaceWithTooManyAddressesIsRefusedWithTheLimit`.
