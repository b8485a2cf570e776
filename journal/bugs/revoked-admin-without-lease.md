# A cut-off node accepted a revoked admin token

- **Found by:** a model that tested the operator's controls.
- **Symptom:** A node that missed a revocation and started without its peers served the routes of `recover` to the
  revoked token. Its recovery marker then made the other nodes quarantine their replicas, which stopped every shard.
- **Cause:** A recovery must work while a rollback withholds the lease, so no admin route needed one. The config routes
  refused only a node that had had a quorum and lost it, and not even that one if it knew of a newer revision. The
  recovery routes checked nothing.
- **Fix:** `ServerContext` wraps every admin route except `/v1/faults` in `ConfigStore.requireCurrentAdmin`. It needs
  replies of the last 2 s from the same quorum as the lease, none of which has a successor of the node's config.
  Evidence of a rollback does not withhold that. A reply with a diverged history counts once its record has been
  fetched, or `recover` could not merge two histories. After such a fork, which needs a rollback of a majority, each
  node accepts the admin tokens of its own history on these routes.
- **Rejected:** Requiring the lease blocks every recovery from a config rollback. Exempting a node that has evidence of
  a newer revision admits a cut-off node that still hears a venue.
- **Failed attempt:** The check first threw an exception of the client library, which an SDK venue lacks, so none
  started. `ExampleVenueEndToEndTest` showed it.
- **Cost:** `recover` repeats a request that gets 503 for up to 15 s. A rolled-back node whose every shard needs a
  replaced node reaches no quorum: it needs a copy of `config.committed`, as the error says.
- **Test:** `TokenEndToEndTest.nodeThatStartsWithoutItsPeersServesNoRecoveryRoute`, and the two tests of admin requests
  in `ConfigRollbackTest`.
