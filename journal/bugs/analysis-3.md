# analysis-3: a crash and a rotation duplicated Cowrie events

State: open

Found by an independent tester (a model), as analysis-3. Hundreds of events stayed in both files.

- **Cause:** a restart removed the lines after the checkpoint, which needs the file. The first fix searched for it by inode, and so missed one that was compressed or moved elsewhere.
- **Fix:** each page is stored in `.FILE.pending` first, and a restart completes it. `sendfile` copies the page and keeps its offset in a mapping of that file, so the offset is right even after SIGKILL. No whole line is taken back, so a concurrent reader no longer sees one twice.
- **Rejected:** a hard link would keep the content reachable, but gzip and logrotate refuse a file that has one.
- **Second fix:** after a power loss that offset can be wrong. If the file is gone, a restart now reads the page from a rotated copy, plain or in gzip, bzip2, xz or Zstandard format, whose name starts with the file's, in its directory or a subdirectory. That covers logrotate's `compress` and `copytruncate`.
- **Also rejected:** renaming a complete new file over the old one would be one atomic step. But it copies the file for each page, and a log shipper reads each new inode from its start.
- **Third fix:** the kernel can write the offset back before the lines, and the page was then omitted. The pending file now has the boot's id, and an offset of an earlier boot counts as 0. That costs a repeated page after a kill, a clean reboot and such a rotation, which was exact before. Test: `TestPowerLossOmitsNoLineOfAFileThatIsGone`.
- **Still open:** power fails during a page, and before the restart the file is moved elsewhere, deleted or compressed in another format. That page can be repeated, byte for byte. No fix is possible for a file that is gone: the append and its record are two writes, power can fail between them in either order, and all that remains is then the same whether the lines reached the disk or not.
- **For a file that still exists elsewhere,** a fix is possible, and was not built. `open_by_handle_at` would find it on the same file system, but needs `CAP_DAC_READ_SEARCH`, with which the exporter could read every file. A search of all directories would delay the start without a bound, and miss those that the exporter cannot read.
- **Recording before the append** would turn the repeat into an omission, which is worse.
- **Cost:** each page is written twice, with two more syncs. A file that is moved away after a crash can end with part of a line, which the next file has whole.
- **Tests:** `TestInterruptedPageIsCompletedWithoutARepeatedLine`, `TestRotationAfterACrashKeepsNoUnsavedEvent`, `TestRotatedCopyShowsWhichLinesSurvivedAPowerLoss`.
- **Expected failure:** `TestKnownIssueOfARotationToAnotherDirectoryAfterAPowerLoss`.
- **Second reader** (a model, by reading): Agreed for a file that is gone or was moved: an append and its record cannot be atomic, and a repeat is the safe side. It proposed reading xz, which has since been added.

**Review of the options** (another model, by reading). A fix is impossible for a deleted file, and for one on another machine. It is laborious for a moved one, and needs only a decoder for each further format.
