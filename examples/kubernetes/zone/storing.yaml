# Three storing nodes of one zone, on steady machines.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: regraft
spec:
  serviceName: regraft
  replicas: 3
  # No node is ready before the cluster has begun, and that needs them all.
  podManagementPolicy: Parallel
  # An upgrade stops every node, so no pod is replaced until you delete it.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: regraft, role: storing}
  template:
    metadata:
      labels: {app: regraft, role: storing}
    spec:
      # Each counts as a machine, so no two may share one.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: regraft, role: storing}
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      automountServiceAccountToken: false
      containers:
        - name: node
          image: regraft
          args: ["node", "--cluster=/etc/regraft/cluster.toml", "--name=$(POD_NAME)", "--data=/var/lib/regraft/data", "--health-port=7412"]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: REGRAFT_CACHE, value: /tmp/cache}
          ports: [{name: regraft, containerPort: 7411}]
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {cpu: "4", memory: 16Gi}
          startupProbe: {httpGet: {path: /healthz, port: 7412}, periodSeconds: 2, failureThreshold: 900}
          livenessProbe: {httpGet: {path: /healthz, port: 7412}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: 7412}, timeoutSeconds: 10}
          volumeMounts:
            - {name: cluster, mountPath: /etc/regraft, readOnly: true}
            - {name: data, mountPath: /var/lib/regraft}
            - {name: memory, mountPath: /dev/shm}
      volumes:
        # The host's, which outlasts the pod. A voter keeps the mark there by which it can vote at once after a restart.
        - name: memory
          hostPath: {path: /dev/shm, type: Directory}
        - name: cluster
          secret:
            secretName: regraft-node
            defaultMode: 288  # 0440
            items:
              - {key: cluster.toml, path: cluster.toml}
              - {key: ca.pem, path: keys/ca.pem}
              - {key: node.pem, path: keys/node.pem}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
