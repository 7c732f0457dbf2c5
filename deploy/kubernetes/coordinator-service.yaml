# The names of all cells' coordinators.
apiVersion: v1
kind: Service
metadata:
  name: coordinator
spec:
  clusterIP: None
  # The coordinators must resolve each other to become ready.
  publishNotReadyAddresses: true
  selector: {app: tandem-coordinator}
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
