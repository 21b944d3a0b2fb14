# Three voters. docs/running/deployment.md says how to make their Secret, and how to found the cluster.
apiVersion: v1
kind: Service
metadata:
  name: belay-peers
spec:
  clusterIP: None
  # No voter is ready until it has reached the others.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: belay }
  ports:
    - { name: rpc, port: 9650, targetPort: rpc }
    - { name: peer, port: 9652, targetPort: peer }
    - { name: agents, port: 9653, targetPort: agents }
---
# For the console, and for clients that take only one URL. Give Belay's own clients every pod's name instead.
apiVersion: v1
kind: Service
metadata:
  name: belay
spec:
  selector: { app.kubernetes.io/name: belay }
  ports:
    - { name: rpc, port: 9650, targetPort: rpc }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: belay
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: belay }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: belay
spec:
  podSelector:
    matchLabels: { app.kubernetes.io/name: belay }
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: rpc }]
    - ports: [{ port: peer }]
      from:
        - podSelector:
            matchLabels: { app.kubernetes.io/name: belay }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  # The pods then have the names that `belay init` gives to voters.
  name: validator
spec:
  replicas: 3
  serviceName: belay-peers
  # Once all voters have stopped, none is ready until all run.
  podManagementPolicy: Parallel
  # With that policy a rolling update may stop a second voter while the first is down. Delete the pods one at a time instead.
  updateStrategy: { type: OnDelete }
  # A voter answers before it votes again, which takes at most 15 s.
  minReadySeconds: 20
  selector:
    matchLabels: { app.kubernetes.io/name: belay }
  template:
    metadata:
      labels: { app.kubernetes.io/name: belay }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: belay }
      containers:
        - name: belay
          # `make image` builds it. Push it to your registry, and name it here.
          image: belay:latest
          imagePullPolicy: IfNotPresent
          args: [serve, --log-json]
          env:
            - { name: BELAY_CONFIG, value: /etc/belay/belay.yaml }
            - { name: BELAY_DATA_DIR, value: /var/lib/belay/data }
            - { name: BELAY_MEMORY_DIR, value: /var/lib/belay/memory }
            - { name: BELAY_BIND, value: 0.0.0.0 }
            - { name: BELAY_ADMIN_BIND, value: 127.0.0.1 }
            - name: BELAY_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: BELAY_NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            # With no limit on CPU, Belay would take the host's cores for its own, and give the public half of those.
            - name: GOMAXPROCS
              valueFrom: { resourceFieldRef: { resource: requests.cpu } }
          # The archive's credentials, and any variables that nodes' URLs refer to.
          envFrom:
            - secretRef: { name: belay-environment, optional: true }
          ports:
            - { name: rpc, containerPort: 9650 }
            - { name: peer, containerPort: 9652 }
            - { name: agents, containerPort: 9653 }
          # With listen.tls, add "scheme: HTTPS".
          readinessProbe:
            httpGet: { path: /readyz, port: rpc }
            periodSeconds: 2
            timeoutSeconds: 2
          # There is no liveness probe. A flood can delay one, and would then have every voter killed at once.
          resources:
            requests: { cpu: "4", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/belay, readOnly: true }
            - { name: data, mountPath: /var/lib/belay/data }
            - { name: memory, mountPath: /var/lib/belay/memory }
      volumes:
        - name: config
          secret: { secretName: belay, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 100Gi } }
    # It is apart, so that it outlasts a data volume that is lost, or put back from a snapshot.
    - metadata: { name: memory }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 1Gi } }
