# limits-8: archives took the space that owners reserve for small visits

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** 18 visits' archives filled 126 of an owner's 128 MiB, and a new visit's `echo line > /tmp/note` took a slot.
- **Cause and fix:** those of [store-5](store-5.md).
- **Test:** `TestArchivesObeyTheBoundsOfStorage`.
