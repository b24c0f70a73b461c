# channels-9: giveaway rules miss files that SFTP or scp reads

State: fixed

Found by an independent tester (a model), as channels-9: with `escalate: true`, `cat` of a file escalated and its download did not.

**Cause.** The rules skipped all Opaque output, which is both echo and file contents. A risky `sftp get` voted only on the handle.

**Fix.** They skip only echo. The reads that follow a risky SFTP operation are judged before they are sent, and a giveaway starts a vote.

**Cost.** Downloads from an emulator are searched if such a rule exists. An uploaded file that holds a giveaway matches too.

**Tests.** `TestEscalatingGiveawayRuleSeesDownloads`, `TestContentsOfARiskyDownloadAreVotedOn`.
