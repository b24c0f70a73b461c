-- Values by key: the generation and the cursors in the capture log.
CREATE TABLE IF NOT EXISTS state (key TEXT PRIMARY KEY, value TEXT NOT NULL);
INSERT OR IGNORE INTO state VALUES ('generation', json_quote(hex(randomblob(8))));

-- Sessions are numbered from 0 in order of arrival, and grouped in blocks by number.
CREATE TABLE IF NOT EXISTS sessions (number INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, state TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS blocks (block INTEGER PRIMARY KEY, first_id BLOB NOT NULL, last_id BLOB NOT NULL, activity_time INTEGER NOT NULL);
CREATE INDEX IF NOT EXISTS blocks_by_time ON blocks (activity_time);

-- The sessions of a block that have a term. The block leads the key, so that
-- writes touch only the newest pages, whatever the size of the index.
CREATE TABLE IF NOT EXISTS postings (block INTEGER, term BLOB, members BLOB NOT NULL, PRIMARY KEY (block, term)) WITHOUT ROWID;

-- The commands of a block, in lower case. The index includes the hashes of a group's
-- trigrams, so that a search skips most groups without reading their rows.
CREATE TABLE IF NOT EXISTS command_groups (block INTEGER, number INTEGER, trigrams BLOB NOT NULL, commands BLOB NOT NULL);
CREATE INDEX IF NOT EXISTS command_groups_by_block ON command_groups (block, number, trigrams);

CREATE TABLE IF NOT EXISTS counters (resolution INTEGER, time INTEGER, name TEXT, value INTEGER NOT NULL, PRIMARY KEY (resolution, time, name)) WITHOUT ROWID;

-- The last abort of each session whose handoff never committed.
CREATE TABLE IF NOT EXISTS aborts (id BLOB PRIMARY KEY, time INTEGER, persona TEXT, protocol TEXT, cause TEXT, program TEXT, command TEXT, diff TEXT);
CREATE INDEX IF NOT EXISTS aborts_by_time ON aborts (time);

-- The token tells a row from one that had its position before a power loss or a restore.
CREATE TABLE IF NOT EXISTS files (position INTEGER PRIMARY KEY AUTOINCREMENT, id BLOB, file_number INTEGER, file TEXT NOT NULL,
    token TEXT NOT NULL DEFAULT (hex(randomblob(8))), UNIQUE (id, file_number));
CREATE INDEX IF NOT EXISTS files_by_hash ON files (file ->> 'sha256', file ->> 'partial');

-- Sessions with upload data before the upload cursor, whose end has not been processed.
CREATE TABLE IF NOT EXISTS open_uploads (id BLOB PRIMARY KEY) WITHOUT ROWID;

-- Sessions with upload data that were released without a close, or with a gap. Another record opens them again.
CREATE TABLE IF NOT EXISTS idle_uploads (id BLOB PRIMARY KEY) WITHOUT ROWID;

-- The texts that a term holds as a digest, with their newest block.
CREATE TABLE IF NOT EXISTS long_texts (digest BLOB PRIMARY KEY, block INTEGER NOT NULL, text BLOB NOT NULL);
CREATE INDEX IF NOT EXISTS long_texts_by_block ON long_texts (block);

-- The positions that files had in the index of an earlier release, to which checkpoints may refer.
CREATE TABLE IF NOT EXISTS outdated_files (id BLOB, file_number INTEGER, generation TEXT, position INTEGER NOT NULL, PRIMARY KEY (id, file_number, generation)) WITHOUT ROWID;

-- The sessions that were hashed while the log reported a loss. They are read again when it ends.
CREATE TABLE IF NOT EXISTS provisional_uploads (id BLOB PRIMARY KEY) WITHOUT ROWID;

-- The SHA-256 of each uploaded or written file, with its newest block, and its first time in Unix nanoseconds.
CREATE TABLE IF NOT EXISTS digests (hash TEXT PRIMARY KEY, block INTEGER NOT NULL, first_time INTEGER NOT NULL,
    name_rank INTEGER NOT NULL, name BLOB NOT NULL, size INTEGER NOT NULL, type TEXT NOT NULL) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS digests_by_block ON digests (block);
CREATE INDEX IF NOT EXISTS digests_by_time ON digests (first_time);

-- The entries of 64 consecutive sessions.
CREATE TABLE IF NOT EXISTS entry_groups (number INTEGER PRIMARY KEY, entries BLOB NOT NULL);

-- The templates of commands by their hash, with their newest block.
CREATE TABLE IF NOT EXISTS templates (hash INTEGER PRIMARY KEY, block INTEGER NOT NULL, text BLOB NOT NULL);
CREATE INDEX IF NOT EXISTS templates_by_block ON templates (block);

-- The SHA-256 of each file that has run, with its newest block.
CREATE TABLE IF NOT EXISTS runs (hash TEXT PRIMARY KEY, block INTEGER NOT NULL) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS runs_by_block ON runs (block);

-- Each time that the session with that number has stored a content at a path, or has run a path without a hash. Then content is empty.
CREATE TABLE IF NOT EXISTS path_uses (number INTEGER, path INTEGER, time INTEGER, content TEXT, machine INTEGER NOT NULL,
    PRIMARY KEY (number, path, time, content)) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS path_uses_by_path ON path_uses (machine, path, content, time);
CREATE INDEX IF NOT EXISTS path_uses_by_content ON path_uses (content, machine) WHERE content != '';
