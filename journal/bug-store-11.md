# store-11: three faults of `restore`

**Found by** a model-run tester of the operator's tools.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `restore_parent_directory_mode.py` | On a new machine, the service could not open what root had restored | Missing ancestors got mode 0700 | They get 0755. The documented `chown` includes the parent, for a stricter umask. |
| `restore_ignores_trailing_data.py` | Of two appended backups, the older was restored silently | Reading ended at the first checksum | Data after it is refused |
| `refused_restore_upgrades_store.py` | After a refused restore, 2190ad8 no longer opened its store | Locking the directory renamed the store | Only a start renames it, and only once it listens for members |

**Cost.** A backup with padding after its end is refused too. The error gives the number of bytes.

**Tests**, in `internal/storage/replica`, all failing without the fix: `TestRestoreRestrictsOnlyTheDataDirectory`,
`TestRestoreRefusesDataAfterTheChecksum`, `TestRefusedRestoreKeepsTheStoreVersion`.

**Rerun.** All three cases pass.
