# Workers, which store nothing and may be taken away. Add the tolerations of your spot machines.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: regraft-worker
spec:
  selector:
    matchLabels: {app: regraft, role: worker}
  template:
    metadata:
      labels: {app: regraft, role: worker}
    spec:
      # On SIGTERM a worker saves its gain, and leaves within 18 s.
      terminationGracePeriodSeconds: 30
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      automountServiceAccountToken: false
      containers:
        - name: node
          image: regraft
          args: ["node", "--cluster=/etc/regraft/cluster.toml", "--name=$(POD_NAME)", "--data=/var/lib/regraft/data", "--health-port=7412", "--no-store", "--address=$(POD_IP):7411"]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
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
      volumes:
        - name: cluster
          secret:
            secretName: regraft-node
            defaultMode: 288  # 0440
            items:
              - {key: cluster.toml, path: cluster.toml}
              - {key: ca.pem, path: keys/ca.pem}
              - {key: node.pem, path: keys/node.pem}
        - {name: data, emptyDir: {}}
---
# KEDA starts a worker for every four cores that the running jobs can use, and none while no job runs.
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: regraft-worker
spec:
  scaleTargetRef: {name: regraft-worker}
  minReplicaCount: 0
  maxReplicaCount: 100
  pollingInterval: 5
  cooldownPeriod: 60
  triggers:
    - type: prometheus
      metadata:
        serverAddress: http://prometheus.monitoring:9090
        query: max(max_over_time(regraft_wanted_cores[30s]))
        threshold: "4"
