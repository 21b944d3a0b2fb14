# Faults of `deploy/`, and a reader's `doctor`

**Who found them.** A model that read 12f1ce31 beside Kubernetes's and systemd's documents, and one that tested the agreed settings. Nothing here was run on Kubernetes or under systemd.

| How it shows | Cause | Cure | Test |
|---|---|---|---|
| An update may stop a second voter while the first is down. | With parallel pods, Kubernetes's rolling update need not wait. | `OnDelete`. The operator deletes one pod at a time. | `TestTheManifestsFitTheirSchemasAndEachOther` |
| The public may take half of the host's cores, and not of the pod's. | With no limit on CPU, Go counts the host's. | `GOMAXPROCS` is the pod's request. | The same |
| A reader's `doctor` failed on a node of settlement that had been replaced, and left out the chains whose nodes an operator had set. | It lacked the key to the agreed nodes, and fell back on its file. | It asks the voters for the key, as the reader does. If none gives it, it says so, and tests no node. | `TestSettingsAreGotEditedAndAppliedAtAnyVoter` |

**Cost.** An upgrade on Kubernetes takes one command for each pod.

**Only documented.** Each pod can read all voters' keys, as one StatefulSet mounts one Secret. The probe needs `scheme: HTTPS` with `listen.tls`. A `memory_dir` outside the unit's folder needs `ReadWritePaths`, and the status says so if it is missing.
