# The storing nodes' names, as in hosts.txt. They must resolve before the nodes are ready.
apiVersion: v1
kind: Service
metadata:
  name: regraft
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: regraft, role: storing}
  ports: [{name: regraft, port: 7411}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: regraft
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: regraft, role: storing}
