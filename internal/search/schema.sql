-- The keys are "stamp", "cursor", "revocation_digest" and "merged_size".
CREATE TABLE settings (key TEXT PRIMARY KEY, value TEXT NOT NULL) WITHOUT ROWID;

-- A copy of the catalog. entry is JSON, without the fields that a revocation changes.
CREATE TABLE entries (
  hash BLOB NOT NULL UNIQUE, work_id INTEGER NOT NULL, edition INTEGER NOT NULL, published_at INTEGER NOT NULL,
  public_key TEXT NOT NULL, is_void INTEGER NOT NULL, entry TEXT NOT NULL
);
CREATE INDEX entries_by_work ON entries (work_id, is_void, edition, published_at, hash);
CREATE INDEX entries_by_key ON entries (public_key);

-- A work is a name, or an upload without one. entry is its latest entry that is not void, or empty.
-- position orders works from the most recent.
CREATE TABLE works (
  id INTEGER PRIMARY KEY, entry TEXT NOT NULL, position INTEGER NOT NULL,
  state INTEGER NOT NULL, due_at INTEGER NOT NULL, failure_count INTEGER NOT NULL
);
CREATE INDEX works_by_position ON works (position) WHERE entry != '';
CREATE INDEX works_by_state ON works (state, due_at);

-- A page is a leaf manifest of a work's tree. root is the CID of the latest edition that is known to have it.
CREATE TABLE pages (
  id INTEGER PRIMARY KEY, work_id INTEGER NOT NULL, cid TEXT NOT NULL, context_terms TEXT NOT NULL,
  root TEXT NOT NULL, publisher TEXT NOT NULL, size INTEGER NOT NULL, UNIQUE (work_id, context_terms, cid)
);
-- A block is a directory manifest with some files of a page. id is the document ID of the first.
CREATE TABLE blocks (id INTEGER PRIMARY KEY, manifest BLOB NOT NULL);
-- size is the sum for the publisher's pages.
CREATE TABLE publishers (name TEXT PRIMARY KEY, size INTEGER NOT NULL) WITHOUT ROWID;

-- These store no text, so a deletion has to repeat the terms of the insertion.
CREATE VIRTUAL TABLE work_terms USING fts5(terms, content='', columnsize=0, detail=none, tokenize=ascii);
CREATE VIRTUAL TABLE file_terms USING fts5(terms, content='', columnsize=0, detail=none, tokenize=ascii);
-- A sample of file_terms, which estimates the frequency of a word.
CREATE VIRTUAL TABLE sampled_terms USING fts5(terms, content='', columnsize=0, detail=none, tokenize=ascii);
-- A seek in a posting list decodes half a leaf, which has 4,050 bytes by default.
INSERT INTO file_terms (file_terms, rank) VALUES ('pgsz', 480);
