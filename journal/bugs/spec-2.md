# spec-2: a reset resumes a libvirt domain from its managed save image

State: fixed

Found by a reader of external specifications (a model), as spec-2.

After `virsh managedsave`, the next visitor would get the previous attacker's memory.

- **Cause:** `DomainCreate` restores such an image.
- **Fix:** the reset removes the image first. The flag that forces a boot would do the same, but libvirt's test driver is not known to take it.
- **Cost:** none.
- **Test:** `TestManagedSaveImageIsRemovedBeforeTheBoot` checks the calls. A first test of the domain's state passed without the fix, because the test driver never resumes.
