[ -d ../d ] || { mkdir ../d; cp ../shared/data/routed/*.xz ../d; xz -d ../d/*.xz; sed -i 's/, ("mix390.*7)\]/]/' labgen.py; python3 labgen.py ../d; }
python3 labfac.py 36 3
