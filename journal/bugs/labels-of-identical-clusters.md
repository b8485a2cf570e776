# Labels cannot tell two clusters with one ID apart

- **Found by:** the model that designed the [labels](../file-labels.md). Neither case has a fix, and no code changed.
- **The same secret.** `cluster init` and `cluster up` draw a random ID, and have no option for a secret. Only a
  distributed `leglock run` derives the ID from shared credentials, which must not be used in production. Each of its
  hosts computes the config without contacting another, so two runs with the same input have the same config, keys
  and labels. They are one cluster with two histories. A file of the other run is then an older copy of the right file,
  which no label can detect. The rules for old disks apply to it.
- **The first start after an upgrade.** A segment of format version 1 holds a segment number and frames, and no byte
  that names its cluster. Two clusters can write the same bytes, so no reader can decide whose they are. The only
  evidence is the directory's `identity`, which the upgrade checks. Refusing such logs would lose every earlier
  release's data.
