n=$(cat ../count 2>/dev/null || echo 0); echo $((n+1)) > ../count
[ -d ../d ] || { mkdir ../d; cp ../shared/data/routed/*.xz ../d; xz -d ../d/*.xz; }
A="B L L,AS=.06 L,AS=.45 L,OS=.1 L,OS=.01 L,W,OS=.3,RIV=10,REFP=80,AS=.01 L,W L,W,OS=.1,RIV=15,REFP=10 L,FAR=0 L,FAR=4 L,FAR=8,NEAR=3 L,CL=8"
B="B L L,ALONG=60 L,LAPS=2 L,PER=1 L,WARM=1.5 L,WARM=.7 L,RRG=14000,RRQ=400 L,RIV=15 L,RIV=75 FAR=20,CL=1000,PER=0 L,AS=.001 L,OS=.35,RIV=35,AS=.1"
case $n in
0|2) python3 lab.py ../d 32 24 $n abcdefghijkl $A;;
1|3) python3 lab.py ../d 32 24 $n abcdefghijkl $B;;
4) python3 lab.py ../d 32 180 $n abcdfhij B L L,AS=.06 L,W;;
5) python3 lab.py ../d 32 180 $n abcdfhij L,W,OS=.3,RIV=10,REFP=80,AS=.01 L,W,OS=.1,RIV=15,REFP=10 L,FAR=8,NEAR=3 L,OS=.1;;
esac
