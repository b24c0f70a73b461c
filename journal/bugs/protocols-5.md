# protocols-5: translation changes a user's data (also protocols-6, protocols-7)

State: fixed

- **Found by** an independent tester (a model), as protocols-5.
- **Symptom:** on external servers, a table's column `pid`, the string `'Kill 5 rats'` and a name inside a tar archive were rewritten.
- **Cause:** each rule went by a name or a word alone.
- **Fix:** a `pid` column of a user's table is plain, and operands are translated only in a statement that names a `pg_` object. MySQL ids are not swapped in strings or ordinary cells. A command's output is not translated from its first run of eight zero bytes on.
- **Cost:** an archive shows the machine's temporary name. A statement that uses both a system object and a user's `pid` column is still translated.
- **Test:** `TestPIDColumnOfAUsersTableIsPlain`, `TestPostgresOperandIsTranslatedOnlyWithASystemObject`, `TestIDsOfAVisitAreSwappedOutsideStrings`, `TestArchiveIsNotTranslated`.
