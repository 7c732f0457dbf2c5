apiVersion: v1
kind: Service
metadata:
  name: gateway
spec:
  selector: {app: tandem-gateway}
  ports:
    - {name: https, port: 443, targetPort: 8443}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: gateway
  labels: {app: tandem-gateway}
spec:
  replicas: 3
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {app: tandem-gateway}
  template:
    metadata:
      labels: {app: tandem-gateway}
    spec:
      terminationGracePeriodSeconds: 7230 # Must exceed preStop plus --drain-timeout (2h).
      topologySpreadConstraints:
        - topologyKey: tandem/rack
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: tandem-gateway}
      containers:
        - name: tandem
          args:
            - gateway
            - --name=$(POD_NAME)
            - --listen=$(POD_IP):7000
            - --admin-listen=$(POD_IP):7001
            - --http-listen=:8443 # kubectl port-forward connects on the pod's loopback.
            - --api-keys=/etc/tandem/gateway/keys.txt
            - --https-cert=/etc/tandem/gateway/https.pem
            - --https-key=/etc/tandem/gateway/https-key.pem
            # With several cells:
            # - --seed-endpoints=coordinator-cell-1-0.coordinator,coordinator-cell-1-1.coordinator,coordinator-cell-1-2.coordinator
          lifecycle:
            # A draining gateway refuses new streams, so it leaves the Service first.
            preStop: {sleep: {seconds: 5}}
          resources:
            requests: {cpu: "2", memory: 2Gi}
          volumeMounts:
            - {name: gateway, mountPath: /etc/tandem/gateway, readOnly: true}
      volumes:
        - name: gateway
          secret: {secretName: tandem-gateway}
